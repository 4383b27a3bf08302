//! Two tables become a topology, however they were saved.

use rankcast_inventory::{Inventory, rewrite};
use rankcast_topology::{
    DeploymentId, Draft, Sample,
    draft::Capacity,
    text::{self, Text},
};

const NODES: &str = "name,role,address,groups,stream
s,source,10.0.0.1:7,,north
t,source,10.0.0.2:7,,north
k1,keeper,10.0.0.3:7,,north
k2,keeper,10.0.0.4:7,,north
k3,keeper,10.0.0.5:7,,north
r,relay,10.0.0.6:7,,
x,receiver,10.0.0.7:7,west,
";
const LINKS: &str = "from,to,capacity_mbit,delay_ms\ns,r,1000,0.5\nx,r,10,1.5\n";

fn text(file: &str, text: &str) -> Text {
    Text { file: file.into(), text: text.into() }
}

fn import_over(before: &Draft, nodes: &str, links: &str) -> Result<Draft, String> {
    let inventory = Inventory::parse(&text("nodes", nodes), &text("links", links));
    let imported = inventory.and_then(|it| it.import(before, None, |name| Ok(Sample::key(name).public())));
    let imported = imported.map_err(|error| error.to_string())?;
    match imported.draft.compile(None, Sample::key("operator").public()) {
        Ok(_) => Ok(imported.draft),
        Err(mistake) => Err(imported.locate(&mistake).unwrap().to_string()),
    }
}

fn import(nodes: &str, links: &str) -> Result<Draft, String> {
    import_over(&Draft::new(DeploymentId([7; 16]), Sample::key("operator").public()), nodes, links)
}

#[test]
fn sources_and_keepers_get_their_links_and_a_stream_a_rate_that_fits() {
    let draft = import(NODES, LINKS).unwrap();
    // Two are listed. Each source has three keepers, those have each other, and four lack a relay.
    assert_eq!(draft.links.len(), 2 + 6 + 3 + 4);
    assert_eq!((draft.links[1].capacity_mbit, draft.links[1].delay_ms), (Some(Capacity::Both(10.0)), 1.5));
    assert_eq!(draft.streams[0].rate, 8);
}

#[test]
fn a_spreadsheets_file_says_the_same_as_a_clean_one() {
    for separator in [";", "\t"] {
        let nodes =
            format!("Knoten, Januar\n\n{}\n\n", NODES.replace(',', separator).replace("keeper", " KEEPER"));
        let links = "sep=;\n;;\nNote;Delay (ms);TO;From;Capacity Mbit/s\n\"two\nlines\";0,5;R;s;1000\nsee above;;;;\n;1,50;r;X;10;";
        assert_eq!(import(&nodes, &links.replace(';', separator)), import(NODES, LINKS));
    }
}

#[test]
fn a_mistake_names_its_file_its_row_and_its_cause() {
    for (from, to, expected) in [
        ("r,relay", "\n\nr,router", "nodes:9: its `role`, \"router\""),
        (",role,", ",kind,", "nodes:1: the header has no column `role`"),
        ("groups", "Name", "nodes:1: two columns"),
        ("k2,", "K1,", "nodes:5: K1 is listed twice: row 4"),
        ("k2,", "../k2,", "nodes:5: \"../k2\" is not a name"),
        ("0.4:7", "0.4", "nodes:5: its `address`"),
        ("0.4:7", "0.3:7", "nodes:5: k2 has the same address as row 4"),
        ("k3,keeper,10.0.0.5:7,,north\n", "", "nodes:2: stream north: it needs 3 or 5 keepers"),
        ("6:7,,", "6:7,,\"", "nodes:7: a quote is not closed"),
        ("west,", "west,south", "nodes:8: node x: no stream is named"),
        ("x,r,10,1.5\n", "", "nodes:8: node x: it has no link"),
        ("x,r,", "x,q,", "links:3: no node is named \"q\""),
        ("x,r,", "r,s,", "links:3: r and s are linked twice: row 2"),
        ("1000", "1.000", "links:2: its `capacity_mbit`, \"1.000\", may have decimals or thousands"),
        (",1.5", ",1,5", "links:3: it has more cells"),
        (",1.5", ",-1", "links:3: link x--r: delay_ms is -1"),
    ] {
        let error = import(&NODES.replacen(from, to, 1), &LINKS.replacen(from, to, 1)).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn three_digits_after_a_mark_are_read_as_the_rest_of_the_file_shows() {
    for (separator, capacity, delay, expected) in [
        (",", "34.368", "2", Some(34.368)),
        (",", "\"10,000\"", "2", Some(10_000.0)),
        (";", "34,368", "1,5", Some(34.368)),
        (";", "34.368", "1.5", Some(34.368)),
        (";", "10.000", "0,125", Some(10_000.0)),
        (";", "34.368", "2", None),
        ("\t", "34,368", "2.048", None),
    ] {
        let rows =
            [["from", "to", "capacity_mbit", "delay_ms"], ["s", "r", capacity, delay], ["x", "r", "10", "1"]];
        let read = import(NODES, &rows.map(|row| row.join(separator)).join("\n"));
        assert_eq!(
            read.ok().and_then(|it| it.links[0].capacity_mbit),
            expected.map(Capacity::Both),
            "{capacity}"
        );
    }
}

#[test]
fn an_accent_may_be_saved_apart_from_its_letter() {
    let (apart, joined) = ("Su\u{308}d,", "S\u{fc}d,");
    let draft = import(&NODES.replace("x,", apart), &LINKS.replace("x,", joined)).unwrap();
    assert_eq!(draft.nodes[6].name, "S\u{fc}d");
}

#[test]
fn any_of_a_streams_rows_may_give_its_rate_and_size_if_they_agree() {
    let nodes = |first, second| {
        let table = NODES.replacen("stream", "stream,Rate,Batch bytes", 1);
        table.replacen("north\n", &format!("north,{first}\n"), 1).replacen(
            "north\n",
            &format!("north,{second}\n"),
            1,
        )
    };
    let draft = import(&nodes("200,", "200,40"), LINKS).unwrap();
    assert_eq!((draft.streams[0].rate, draft.streams[0].batch_bytes), (200, 40));
    let stream = &import_over(&draft, &nodes("50,", ","), LINKS).unwrap().streams[0];
    assert_eq!((stream.rate, stream.batch_bytes), (50, 40));
    let error = |first, second| import(&nodes(first, second), LINKS).unwrap_err();
    assert_eq!(error("200,", "20,"), "nodes:3: its `rate` is 20, but row 2 gives its stream 200");
    assert_eq!(error("0,", ","), "nodes:2: its `rate`, \"0\", must be above 0");
}

#[test]
fn an_import_changes_only_what_the_tables_say_anew() {
    let mut before = import(NODES, LINKS).unwrap();
    (before.t, before.streams[0].rate, before.nodes[6].store_mb) = (3, 5, Some(20));
    before.nodes[6].key = Sample::key("rotated").public().to_string();
    (before.links[1].capacity_mbit, before.links[2].delay_ms) = (Some(Capacity::Each([2.0, 10.0])), 7.0);
    let written = before.to_toml().replace("delay_ms = 1.5", "# By radio.\nDelay_MS = 1.5 # measured");
    let again = |nodes: &str, links: &str| {
        rewrite(&written, &before, &import_over(&before, nodes, links).unwrap()).unwrap()
    };

    let mut sorted = Vec::from_iter(NODES.lines());
    sorted[1..].reverse();
    assert_eq!(again(&sorted.join("\n").to_uppercase().replace("WEST", "west"), LINKS), written);
    assert_eq!(again(NODES, &LINKS.replace("1.5", "2.5")), written.replace("= 1.5", "= 2.5"));
    assert_eq!(again(&NODES.replace("west", ""), LINKS), written.replace("groups = [\"west\"]\n", ""));

    let (nodes, links) = (NODES.replace("x,", "y,"), LINKS.replace("x,", "y,"));
    let mut expected = import_over(&before, &nodes, &links).unwrap();
    expected.links[1..].rotate_left(1);
    assert_eq!(text::parse(&text("topology", &again(&nodes, &links))), Ok(expected));
}

#[test]
fn a_sign_in_the_heading_is_the_unit_of_loss() {
    for (heading, cell) in [("loss", "0.005"), ("Loss (%)", "0.5"), ("Loss (%)", "0.5 %"), ("loss [‰]", "5")]
    {
        let draft = import(NODES, &format!("from,to,{heading}\ns,r,{cell}\nx,r")).unwrap();
        assert_eq!(draft.links[0].loss, 0.005, "{heading}");
    }
}

#[test]
fn an_open_quote_is_refused_however_short_the_next_rows_are() {
    for rest in ["", "k1,r", "k1,r\nk2,r,\"new\"\n"] {
        let refusal = import(NODES, &format!("from,to,note,more\ns,r\nx,r,\"old\n{rest}")).unwrap_err();
        assert!(refusal.starts_with("links:3: a quote is not closed"), "{refusal}");
    }
}

#[test]
fn comments_within_a_list_stay_through_changes_removals_and_additions() {
    let before = import(NODES, LINKS).unwrap();
    let mut document: toml_edit::DocumentMut = before.to_toml().parse().unwrap();
    let links = document.remove("link").unwrap().into_array_of_tables().unwrap().into_array();
    let lines =
        links.iter().zip(0..).map(|(link, at)| format!("  # above {at}.\n  {link}, # beside {at}.\n"));
    let written = format!("link = [\n{}]\n{document}", String::from_iter(lines));
    assert_eq!(rewrite(&written, &before, &before).unwrap(), written);

    let links = LINKS.replace("x,", "y,").replace("0.5", "0.7");
    let mut after = import_over(&before, &NODES.replace("x,", "y,"), &links).unwrap();
    let rewritten = rewrite(&written, &before, &after).unwrap();
    let comments =
        |text: &str| Vec::from_iter(text.lines().filter_map(|line| Some(line.split_once('#')?.1.to_owned())));
    assert_eq!(comments(&rewritten), comments(&written));
    after.links[1..].rotate_left(1);
    assert_eq!(text::parse(&text("topology", &rewritten)), Ok(after));
}

#[test]
fn a_node_with_an_empty_cell_stays_in_its_stream_when_another_is_added() {
    let nodes = NODES.replace("north", "");
    let before = import(&nodes, LINKS).unwrap();
    let south = ["u,source", "k4,keeper", "k5,keeper", "k6,keeper"].into_iter().zip(1..);
    let south = String::from_iter(south.map(|(node, at)| format!("{node},10.0.1.{at}:7,,south\n")));
    let after = import_over(&before, &(nodes + &south), &format!("{LINKS}u,r,1000,1")).unwrap();
    assert_eq!((after.streams.len(), &after.streams[0]), (2, &before.streams[0]));
}

#[test]
fn a_whole_number_may_be_written_as_an_export_does() {
    let store = |cell: &str| {
        let nodes = NODES.replace("groups", "store_mb").replace("west", cell);
        import(&nodes, LINKS).ok()?.nodes.last()?.store_mb
    };
    assert_eq!(["1200", "1200.0", "1.200E+03"].map(store), [Some(1200); 3]);
    assert_eq!(["1200.5", "64.000", "-64"].map(store), [None; 3]);
}

#[test]
fn a_table_can_make_a_receiver_addressed_only() {
    let draft = import(&NODES.replace("groups", "Addressed only").replace("west", "yes"), LINKS).unwrap();
    assert!(draft.nodes.last().unwrap().addressed_only && !draft.nodes[0].addressed_only);
}

#[test]
fn a_table_can_declare_a_nodes_machine() {
    let declared = ["cores", "NIC Mbit", "memory_mb"].map(|column| {
        let draft = import(&NODES.replace("groups", column).replace("west", "200"), LINKS).unwrap();
        draft.nodes.last().map(|node| [node.cores, node.nic_mbit, node.memory_mb]).unwrap()
    });
    assert_eq!(declared, [[Some(200), None, None], [None, Some(200), None], [None, None, Some(200)]]);
}
