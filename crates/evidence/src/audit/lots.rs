//! Numbers that nobody else can foresee.

use rankcast_wire::Identity;

#[derive(Debug)]
pub(super) struct Lots {
    secret: [u8; 32],
    count: u64,
}

impl Lots {
    pub fn new(identity: &Identity, purpose: &str) -> Self {
        Self { secret: identity.seed(purpose), count: 0 }
    }

    pub fn draw(&mut self) -> u64 {
        self.count += 1;
        let hash = blake3::keyed_hash(&self.secret, &self.count.to_le_bytes());
        u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}
