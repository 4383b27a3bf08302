//! An inventory's two tables, with a form feed between them.

use rankcast_inventory::{Inventory, rewrite};
use rankcast_topology::{
    Draft, Sample,
    text::{self, Text},
};

pub fn seeds() -> Vec<Vec<u8>> {
    let tables = "Nodes;;\n\nName;Role;Address;Groups;Stream;Note\ns;Source;10.0.0.1:7;;s;\"a\nb\"\n\
        s-k1;keeper;10.0.0.2:7;;s\ns-k2;keeper;10.0.0.3:7\nk;keeper;10.0.0.4:7;;\nr;relay;10.0.0.5:7;;;\n\
        Öst;receiver;10.0.0.6:7;a, b;s;\n\x0cFrom;To;Capacity Mbit;Delay ms;Loss\ns;r;1000;0,5;1 %\nöst;r;10;;\n";
    [";", "\t"].map(|separator| tables.replace(';', separator).into()).into()
}

/// What is imported must be written as it was checked, and a second import must change nothing.
pub fn run(data: &[u8]) {
    imports(data);
}

fn imports(data: &[u8]) -> Option<()> {
    let text = |text: &str| Text { file: String::new(), text: text.into() };
    let data = String::from_utf8_lossy(data);
    let (nodes, links) = data.split_once('\x0c')?;
    let inventory = Inventory::parse(&text(nodes), &text(links)).ok()?;
    let import = |before: &Draft| inventory.import(before, None, |name| Ok(Sample::key(name).public()));
    let compile = |draft: &Draft| draft.compile(None, Sample::key("operator").public());

    let before = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).draft;
    let after = import(&before).ok()?.draft;
    let checked = compile(&after).ok()?;
    let written = rewrite(&before.to_toml(), &before, &after).unwrap();
    let read: Draft = text::parse(&text(&written)).unwrap();
    assert!(read.compile(Some(&checked), checked.signer).unwrap().says_the_same_as(&checked));
    assert_eq!(rewrite(&written, &read, &import(&read).unwrap().draft), Some(written));
    Some(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_seed_imports() {
        assert!(super::seeds().iter().all(|seed| super::imports(seed).is_some()));
    }
}
