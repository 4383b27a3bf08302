//! What a master or an RTU sends to a gateway.

use std::time::Instant;

use rankcast_gateway::session::Session;

pub fn seeds() -> Vec<Vec<u8>> {
    let data = b"\x68\x0e\0\0\0\0\x2d\x01\x06\0\x11\0\x01\0\0\x81\x68\x04\x43\0\0\0\
        \x68\x19\x02\0\0\0\x3f\x01\x06\0\x11\0\x02\0\0\0\0\x80\x3f\0\0\0\0\0\x01\x01\x1b\x68\x04\x01\0\0\0\x68\x04\x13\0\0\0";
    [0x07, 0x0b].map(|start| [&[0x68, 4, start, 0, 0, 0][..], data].concat()).into()
}

/// A session may yield only what it was sent.
pub fn run(data: &[u8]) {
    let now = Instant::now();
    for mut session in [Session::controlled(now), Session::controlling(now)] {
        for bytes in data.chunks(7) {
            let Ok(asdus) = session.receive(bytes, now) else { break };
            for asdu in asdus {
                assert!(data.windows(asdu.bytes().len()).any(|sent| sent == asdu.bytes()));
                let refusal = asdu.refused(asdu.cause() + 1);
                assert!(refusal.selects() == asdu.selects() && refusal.to_string() == asdu.to_string());
                session.send(refusal, now);
            }
        }
    }
}
