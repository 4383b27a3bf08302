//! QUIC's settings for a link.

use std::{sync::Arc, time::Duration};

use quinn_proto::{
    AckFrequencyConfig, MtuDiscoveryConfig, Side, TransportConfig, transport_parameters::TransportParameters,
};

use super::{FIRST_STREAMS, HOST_DELAY, MOST_UNACKED, acks::Observer};
use crate::Terms;

/// A search takes about ten probes, which is little even for a slow link at one search a minute.
const REDISCOVERY: Duration = Duration::from_secs(60);
const ACK_DELAY_MS: u8 = 1;
/// The id of `max_ack_delay` (RFC 9000, section 18.2).
const MAX_ACK_DELAY: u8 = 0x0b;

/// A neighbour's parameters, as if it had promised the delay that [`config`] asks for. `quinn-proto` 0.11 never sends that
/// request again if it is lost, and each later loss of a lone packet would cost that session twice the default of 25 ms.
pub(super) fn with_prompt_acks(parameters: TransportParameters) -> TransportParameters {
    let mut bytes = vec![MAX_ACK_DELAY, 1, ACK_DELAY_MS];
    parameters.write(&mut bytes);
    TransportParameters::read(Side::Client, &mut &bytes[..]).unwrap_or(parameters)
}

pub(super) fn config(terms: &Terms) -> Arc<TransportConfig> {
    // Acknowledging at once keeps the probe timeout, which recovers a lost last packet, near one
    // round trip. Receive offload still makes that one acknowledgement for each batch.
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(0_u32.into())
        .max_ack_delay(Some(Duration::from_millis(ACK_DELAY_MS.into())));
    // When full datagrams keep getting lost, QUIC falls back to 1,200 B. It must, since the topology that corrects a
    // wrong MTU comes this way. Discovery then takes it back up, and sends nothing while it is at the declared size.
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(terms.max_quic()).black_hole_cooldown(REDISCOVERY).interval(REDISCOVERY);
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0_u32.into())
        .max_concurrent_uni_streams(FIRST_STREAMS.into())
        .receive_window((2 * MOST_UNACKED as u32).into())
        .stream_receive_window((2 * MOST_UNACKED as u32).into())
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(None)
        // The sorter lets a few packets come late, so only time tells loss from reordering.
        .packet_threshold(u32::MAX)
        .initial_rtt(terms.round_trip + terms.full_exchange() + HOST_DELAY)
        .initial_mtu(terms.max_quic())
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(Observer::default()));
    Arc::new(config)
}
