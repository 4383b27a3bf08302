//! What a node declares of its machine.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Topology, compile::within, draft, memory::least_mb};

/// A node's machine, as far as the topology says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Resources {
    /// The processor cores that it has to itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cores: Option<u32>,
    /// What its network card carries each way over all links, with IP headers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nic_mbit: Option<u32>,
    /// The memory that it keeps within.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_mb: Option<u32>,
}

impl Resources {
    pub(crate) fn compile(node: &draft::Node) -> Result<Self, String> {
        let check = |key, given: Option<u32>, least, most| {
            given.map(|value| within(key, value.into(), least, most).map(|_| value)).transpose()
        };
        Ok(Self {
            cores: check("cores", node.cores, 1.0, 1024.0)?,
            nic_mbit: check("nic_mbit", node.nic_mbit, 1.0, 1e7)?,
            memory_mb: check("memory_mb", node.memory_mb, least_mb(node.role, node.store_mb).into(), 1e7)?,
        })
    }
}

impl Topology {
    /// What a node declares of its machine, which may be nothing.
    pub fn resources(&self, node: NodeId) -> Resources {
        self.extensions.resources.get(&node).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Format, Sample, take_decoded};

    fn declaring(format: Format, cores: u32) -> Result<Topology, String> {
        let mut draft = Sample::new().stream("s", &["r"]).draft;
        (draft.format, draft.nodes[0].cores, draft.nodes[0].nic_mbit) =
            (Some(format), Some(cores), Some(1000));
        draft.compile(None, Sample::key("operator").public()).map_err(|mistake| mistake.cause)
    }

    #[test]
    fn a_declared_machine_is_signed_from_format_7_on() {
        let bytes = postcard::to_stdvec(&declaring(Format::Seven, 4).unwrap()).unwrap();
        let (topology, _) = take_decoded::<Topology>(&bytes).unwrap();
        let declared = Resources { cores: Some(4), nic_mbit: Some(1000), memory_mb: None };
        assert_eq!([0, 1].map(|node| topology.resources(NodeId(node))), [declared, Resources::default()]);
        assert!(declaring(Format::Six, 4).unwrap_err().contains("format = 7"));
        assert!(declaring(Format::Seven, 0).unwrap_err().contains("cores is 0"));
    }
}
