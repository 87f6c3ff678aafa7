use std::time::Duration;

use anyhow::Result;
use tideline_model::DocId;

use crate::via::Via;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Purge {
    collection: String,
    #[arg(required = true)]
    ids: Vec<String>,
    /// Return once nobody can read them, without waiting for every node to erase them
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    via: Via,
}

#[derive(clap::Args)]
pub struct Hold {
    collection: String,
    /// Names this hold among others, such as a case number
    label: String,
    #[arg(long)]
    release: bool,
    #[command(flatten)]
    via: Via,
}

pub async fn purge(Purge { collection, ids, no_wait, via }: Purge) -> Result<()> {
    let (client, ids) = (via.client()?, ids.into_iter().map(DocId::from).collect::<Vec<_>>());
    println!("purged by write {}", client.purge(&collection, &ids).await?);
    let mut shown = Vec::new();
    while let erasing = client.collection(&collection).await?.erasing
        && !erasing.is_empty()
    {
        if erasing != shown {
            println!("still to be erased on {}", erasing.join(", "));
        }
        if no_wait {
            break;
        }
        shown = erasing;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    println!("Next: tideline backup {collection} --archive ..., for each archive that holds them");
    Ok(())
}

pub async fn hold(Hold { collection, label, release, via }: Hold) -> Result<()> {
    let client = via.client()?;
    client.set_hold(&collection, &label, !release).await?;
    match &client.collection(&collection).await?.holds[..] {
        [] => println!("{collection} is under no hold"),
        holds => println!("{collection} is held by: {}", holds.join(", ")),
    }
    Ok(())
}
