//! Receivers that take only what is addressed to them. See journal/addressed-only.md.

use serde::{Deserialize, Serialize};

use crate::{MAX_BATCH_BYTES, NodeId, Role, Topology, compile::within, draft};

/// What each stream is declared to send an `addressed_only` receiver, with the batches that are for everyone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u32, u32)", into = "(u32, u32)")]
pub struct OwnRate {
    /// Batches a second.
    pub rate: u32,
    /// The size of a usual one.
    pub batch_bytes: u32,
}

impl Default for OwnRate {
    /// A command a second, which a line of 64 kbit/s carries.
    fn default() -> Self {
        Self { rate: 1, batch_bytes: 200 }
    }
}

impl From<(u32, u32)> for OwnRate {
    fn from((rate, batch_bytes): (u32, u32)) -> Self {
        Self { rate, batch_bytes }
    }
}

/// A topology may hold thousands, so they go without their fields' names.
impl From<OwnRate> for (u32, u32) {
    fn from(own: OwnRate) -> Self {
        (own.rate, own.batch_bytes)
    }
}

impl OwnRate {
    pub(crate) fn compile(node: &draft::Node) -> Result<Option<Self>, String> {
        if !node.addressed_only {
            return match node.addressed_rate.or(node.addressed_bytes) {
                Some(_) => Err("`addressed_rate` and `addressed_bytes` need `addressed_only = true`".into()),
                None => Ok(None),
            };
        } else if node.role != Role::Receiver {
            return Err("only a receiver can be `addressed_only`".into());
        }
        let usual = Self::default();
        let check = |key, value: u32, most| within(key, value.into(), 1.0, most).map(|_| value);
        Ok(Some(Self {
            rate: check("addressed_rate", node.addressed_rate.unwrap_or(usual.rate), 1e6)?,
            batch_bytes: check(
                "addressed_bytes",
                node.addressed_bytes.unwrap_or(usual.batch_bytes),
                MAX_BATCH_BYTES as f64,
            )?,
        }))
    }
}

impl Topology {
    /// A receiver's declared load, if it takes only what is addressed to it.
    pub fn addressed_only(&self, node: NodeId) -> Option<OwnRate> {
        self.extensions.addressed_only.get(&node).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Format, Sample, take_decoded};

    fn compiled(format: Format, name: &str, change: impl Fn(&mut draft::Node)) -> Result<Topology, String> {
        let mut draft = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).draft;
        draft.format = Some(format);
        draft.nodes.iter_mut().filter(|node| node.name == name).for_each(change);
        draft.compile(None, Sample::key("operator").public()).map_err(|mistake| mistake.cause)
    }

    #[test]
    fn the_setting_is_signed_from_format_7_on() {
        let set = |node: &mut draft::Node| (node.addressed_only, node.addressed_rate) = (true, Some(5));
        let bytes = postcard::to_stdvec(&compiled(Format::Seven, "x", set).unwrap()).unwrap();
        let (topology, _) = take_decoded::<Topology>(&bytes).unwrap();
        let own = ["x", "r"].map(|name| topology.addressed_only(topology.node_named(name).unwrap()));
        assert_eq!(own, [Some(OwnRate { rate: 5, batch_bytes: 200 }), None]);
        assert!(compiled(Format::Six, "x", set).unwrap_err().contains("format = 7"));
        assert!(compiled(Format::Seven, "r", set).unwrap_err().contains("only a receiver"));
    }

    #[test]
    fn a_rate_needs_the_setting_and_a_sound_value() {
        let mistake = |change: fn(&mut draft::Node)| compiled(Format::Seven, "x", change).unwrap_err();
        assert!(mistake(|node| node.addressed_bytes = Some(20)).contains("need `addressed_only = true`"));
        let zero = mistake(|node| (node.addressed_only, node.addressed_rate) = (true, Some(0)));
        assert!(zero.contains("addressed_rate is 0"));
    }
}
