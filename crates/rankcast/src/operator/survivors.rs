//! What a restart of a log would give up.

use std::fmt;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use rankcast_protocol::status::{DiskStatus, Log, NodeStatus, Status};
use rankcast_topology::{Format, Mesh, Role, StreamId, Topology, draft::Order};
use rankcast_wire::Seq;
use tokio::time::{Instant, sleep};

use super::{
    Session,
    apply::{POLL_INTERVAL, RECENT},
    giving_up::{self, Loss},
    order::Survey,
    seats::{check_copies_stay, hears, is_live, reports},
};

/// What an order may give up, in an operator's words.
pub enum Risk {
    None(String),
    /// Acknowledged batches.
    Some(String),
}

impl Risk {
    pub fn loss(&self, stream: &str) -> Option<Loss> {
        matches!(self, Self::Some(_)).then(|| Loss { stream: stream.into(), cause: self.to_string() })
    }
}

impl fmt::Display for Risk {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::None(words) => write!(f, "{words}"),
            Self::Some(words) => write!(f, "AT RISK: {words}"),
        }
    }
}

/// The keepers that are heard, whether or not they can write.
fn survivors<'a>(
    nodes: &'a [NodeStatus],
    in_force: &Topology,
    stream: StreamId,
) -> Vec<(&'a NodeStatus, &'a Log)> {
    let mut reports = reports(nodes, in_force, stream, RECENT);
    reports.retain(|(node, _)| node.role == Role::Keeper);
    reports
}

/// The keepers that may be running, and whose own words only a monitor has. A spare that is heard without a seat is in reserve.
fn unaccounted(status: &Status, in_force: &Topology, stream: StreamId) -> Result<Vec<String>> {
    let own = status.nodes.iter().find(|node| node.name == status.node);
    if own.is_some_and(|own| own.role == Role::Monitor) {
        return Ok(Vec::new());
    }
    let linked = status.linked_keepers.as_ref().with_context(|| {
        format!(
            "nothing was applied: {} does not say which keepers may be running. Go through a monitor",
            status.node
        )
    })?;
    let is_in_reserve = |name: &String| {
        own.and_then(|own| own.log.as_ref()).is_some_and(|log| {
            hears(log, name) && !log.seats.iter().any(|seats| seats.runs.contains_key(name))
        })
    };
    let may_hold = |keeper| {
        let name = in_force.node_name(keeper);
        let is_in_use = in_force.streams[&stream].keepers.contains(&keeper) || !is_in_reserve(&name);
        (is_in_use && name != status.node && linked.contains(&name)).then_some(name)
    };
    Ok(in_force.keepers_and_spares(stream).filter_map(may_hold).collect())
}

fn newest(node: &NodeStatus, stream: &str) -> Seq {
    node.streams.get(stream).map_or(0, |standing| standing.newest)
}

/// Says whether acknowledged batches may be lost. None is if every quorum had a disk that is still there.
///
/// An `expire_before` beyond the log's end has had no effect, and would expire all once the new era's numbers pass it.
/// That is refused, unless the log may have lost the end for which it was meant.
fn risk(nodes: &[NodeStatus], in_force: &Topology, next: &Topology, stream: StreamId) -> Result<Risk> {
    let (name, survivors) = (in_force.stream_name(stream), survivors(nodes, in_force, stream));
    if survivors.is_empty() {
        return Ok(Risk::Some(format!(
            "this node cannot tell what the keepers of {name} hold, as a monitor in their reach can. Any batch is \
             given up that only keepers out of the writer's reach have."
        )));
    }
    let kept = survivors.iter().map(|(node, _)| newest(node, &name)).max().unwrap_or(0);
    let is_lost = |keeper: &&String| {
        !survivors.iter().any(|(node, log)| node.name == **keeper && log.disk == Some(DiskStatus::Seated))
    };
    let furthest = survivors.iter().filter(|(node, _)| newest(node, &name) == kept);
    let lists = Vec::from_iter(furthest.flat_map(|(_, log)| &log.seats));
    let lost_quorum = lists.iter().find(|seats| seats.runs.keys().filter(is_lost).count() >= seats.need);
    let all = reports(nodes, in_force, stream, RECENT);
    // An alarm is shown for minutes after an order has mended its cause. One at a source stops the writer until then.
    let has_writer = all.iter().any(|(node, _)| node.role == Role::Source && is_live(node));
    let has_diverged = |(node, _): &(&NodeStatus, _)| {
        node.alarms.iter().any(|kind| kind == "log_diverged") && !(has_writer && node.role == Role::Source)
    };
    let members = in_force.keepers_and_spares(stream).map(|keeper| in_force.node_name(keeper));
    let unheard =
        Vec::from_iter(members.filter(|keeper| survivors.iter().all(|(node, _)| node.name != *keeper)));
    let unless = match unheard.is_empty() {
        true => String::new(),
        false => format!(", unless it is past retention_s and only {} holds it", unheard.join(" or ")),
    };
    let expired = next.expire_before(stream);
    let expires_all = expired > kept + 1 && kept > 0;
    let cause = match lost_quorum {
        Some(seats) => {
            let lost = Vec::from_iter(seats.runs.keys().filter(is_lost).cloned()).join(", ");
            format!(
                "{lost} could commit by themselves, and are unheard or not known to have kept their disks"
            )
        }
        None if lists.is_empty() => "no keeper that is heard holds the log".into(),
        None if all.iter().any(has_diverged) => "the keepers' disks have gone back in time".into(),
        None => {
            ensure!(
                !expires_all,
                "nothing was applied: the `expire_before` of {name} is {expired}, past its last batch, {kept}, so a restart \
                 would expire every batch. Lower it in topology.toml and apply, which may end the halt by itself"
            );
            return Ok(Risk::None(format!(
                "Enough keepers of {name} have kept their disks, so no acknowledged batch is given up{unless}."
            )));
        }
    };
    let rest = if expires_all {
        format!(" All others expire, as `expire_before` is {expired}.")
    } else {
        String::new()
    };
    Ok(Risk::Some(format!(
        "any acknowledged batch of {name} after number {kept} may be given up, as {cause}.{rest}"
    )))
}

impl Session<'_> {
    /// Checks each era that `next` begins as `log restart` would, and returns what they may give up.
    pub(super) async fn check_new_eras(&mut self, next: &Mesh) -> Result<Vec<Loss>> {
        let in_force = self.in_force.clone();
        // A merge's era was checked where it was ordered, and its keepers may be beyond this node's reach.
        let merged = self.desk.left_by_merges(&in_force, next.version)?;
        let mut losses = Vec::from_iter(giving_up::overtaken(&in_force, &merged));
        for (id, name) in
            Vec::from_iter(giving_up::raised(&merged, next).filter(|it| Some(it.0) != self.ordered))
        {
            let survey = self.survey(id).await?;
            let order = survey.check_named(&in_force, next, id)?;
            let risk = self.check_survivors(&order, &survey, next, id).await?;
            println!("{risk}");
            let Some(loss) = risk.loss(&name) else { continue };
            ensure!(
                next.format < Format::Seven || next.lossy_era(id) > Some(in_force.streams[&id].era),
                "nothing was applied: the order for stream {name} says that it gives nothing up, which cannot be shown here and \
                 now. Make another with `rankcast log restart {name} --give-up {name}`, or go through a monitor"
            );
            losses.push(loss);
        }
        Ok(losses)
    }

    /// Refuses an order whose era could open without a batch that a running keeper holds. Returns what else is at risk.
    pub async fn check_survivors(
        &mut self,
        order: &Order,
        survey: &Survey,
        next: &Topology,
        stream: StreamId,
    ) -> Result<Risk> {
        let (in_force, first) = (self.in_force.clone(), self.nodes().await?);
        let name = in_force.stream_name(stream);
        let reach = order.writer.as_ref().and_then(|writer| survey.reach(writer, &in_force, next));
        // The era opens only on all that a keeper holds, if the order names it or the writer hears it.
        let is_awaited = |keeper: &String| {
            let Some(id) = in_force.node_named(keeper) else { return false };
            // A new key may be a new machine.
            next.keeper_key(stream, id) == in_force.key(id)
                && (order.runs.contains_key(&next.node_name(id))
                    || reach.is_some_and(|log| hears(log, keeper)))
        };
        let judge = |status @ Status { nodes, .. }: &Status| {
            if let Some(keeper) = unaccounted(status, &in_force, stream)?.iter().find(|it| !is_awaited(it)) {
                bail!(
                    "nothing was applied: {keeper} may be running with batches that the restarted log would lack. Go \
                     through a monitor, which knows what it holds. Or stop it and go through a source, to give those up"
                );
            }
            let heard = survivors(nodes, &in_force, stream);
            let awaited = heard.iter().filter(|(node, _)| is_awaited(&node.name));
            let kept = awaited.map(|(node, _)| newest(node, &name)).max().unwrap_or(0);
            for (node, log) in &heard {
                // A log that still grows is judged by where it ended at first.
                let then = first.iter().find(|it| it.name == node.name).map(|it| newest(it, &name));
                let (keeper, held) =
                    (&node.name, then.filter(|&it| it > 0).unwrap_or(Seq::MAX).min(newest(node, &name)));
                if let Some(cause) = &log.unreadable {
                    bail!(
                        "nothing was applied: {keeper} cannot read its disk ({cause}), and may hold batches that the others \
                         lack. Mend that, or move the file out of its data folder, which gives up only the batches in it"
                    );
                } else if log.disk == Some(DiskStatus::Loading) {
                    bail!(
                        "nothing was applied: {keeper} has yet to read its disk, and may hold batches that the others lack. \
                         Run this again once it has. If it raises `disk_unusable`, mend or move the file that this names. \
                         Or stop it, to give those batches up"
                    );
                } else if held > kept {
                    bail!(
                        "nothing was applied: {keeper} holds batches up to {held}, and the restarted log would end at \
                         {kept}. Keep it among the stream's keepers or spares, under its key and within reach of the writer and another \
                         keeper. Or stop it, to give those batches up"
                    );
                }
            }
            // What they commit until the order reaches them would be lost.
            let all = reports(nodes, &in_force, stream, RECENT);
            // Others may have heard a keeper whose own word has yet to come.
            let writes = |keeper: &&String| {
                all.iter().any(|(_, log)| log.runs.contains_key(*keeper))
                    && !heard
                        .iter()
                        .any(|(node, log)| node.name == **keeper && log.disk == Some(DiskStatus::Unseated))
            };
            for seats in heard.iter().flat_map(|(_, log)| &log.seats) {
                let left_out =
                    Vec::from_iter(seats.runs.keys().filter(writes).filter(|it| !is_awaited(it)).cloned());
                ensure!(
                    left_out.len() < seats.need,
                    "nothing was applied: {} can go on committing batches that the restarted log would lack. Keep them \
                     among the stream's keepers or spares, under their keys and within the writer's reach, or stop them first",
                    left_out.join(", ")
                );
            }
            check_copies_stay(status, &in_force, next, stream)?;
            risk(nodes, &in_force, next, stream)
        };
        // Keepers that have just started may have yet to speak. What they say can clear the risk, or be cause to refuse.
        let deadline = Instant::now() + RECENT;
        loop {
            match judge(&self.status().await?) {
                Err(_) | Ok(Risk::Some(_)) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                verdict => return verdict,
            }
        }
    }
}
