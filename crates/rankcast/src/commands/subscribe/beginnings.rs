//! `--count 0`, which saves where each stream begins, and takes no batch.

use anyhow::{Context, Result};
use rankcast_client::{Client, Endpoint, Kind, Position, Start, Subscriber};

use super::{position_file::PositionFile, sink};

const ONE_IS_AWAY: &str = "nothing is saved, as a receiver that does not answer may hold the consumer's position, which a \
    new beginning would pass";

pub async fn save(
    receivers: Vec<Endpoint>,
    starts: Vec<Start>,
    consumer: Option<&str>,
    file: Option<PositionFile>,
) -> Result<()> {
    let mut plain = Subscriber::new(receivers.clone(), starts.clone());
    let found = beginnings(&mut plain, starts.len(), consumer.is_none()).await?;
    if let Some(name) = consumer {
        for receiver in &receivers {
            let asked = async { Client::connect(receiver).await?.consumer(name).await };
            asked.await.context(ONE_IS_AWAY)?;
        }
        // A consumer has no `now`, so it is given the numbers that were found. A beginning counts as acknowledged.
        let mut named = Subscriber::new(receivers, found.into_iter().map(Start::At)).named(name);
        beginnings(&mut named, starts.len(), true).await?;
        named.close().await.context("the consumer's position is not saved")?;
    } else if let Some(mut file) = file {
        found.into_iter().for_each(|position| file.set(position));
        file.save().map(|save| save()).transpose()?;
    }
    Ok(())
}

/// Waits until so many `streams` have begun. Only if that is where they `stay` does it say so.
async fn beginnings(subscriber: &mut Subscriber, streams: usize, stay: bool) -> Result<Vec<Position>> {
    let mut found = Vec::new();
    while found.len() < streams {
        let event = subscriber.next_notice().await?;
        if stay || matches!(event.kind, Kind::State(_)) {
            sink::tell(&event)?;
        }
        found.extend(if let Kind::Begin(position) = event.kind { Some(position) } else { None });
    }
    Ok(found)
}
