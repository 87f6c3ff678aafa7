//! Issues the [`Ticket`]s by which the log tells a late copy of a command from a new request.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tideline_model::{Digest, Version};
use tideline_state::{Command, Credential, Ticket};

use crate::Log;
use crate::context::Context;

tokio::task_local! {
    static CREDENTIALS: Vec<Credential>;
}

impl Log {
    /// Runs a client's request. The log refuses whatever that commits once one of the credentials has been revoked. They need version 8.
    pub fn on_behalf_of<F: Future>(
        &self,
        credentials: Vec<Credential>,
        request: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        CREDENTIALS.scope(credentials, request)
    }
}

#[derive(Default)]
pub struct Tickets {
    numbers: Mutex<Numbers>,
}

#[derive(Default)]
struct Numbers {
    /// Drawn for the first ticket. See [`Ticket::session`].
    session: Option<u64>,
    next: u64,
    /// The first number of each request that is under way.
    awaited: BTreeSet<u64>,
}

/// Keeps the tickets of one request valid until it is dropped.
pub struct Awaited<'a> {
    tickets: &'a Tickets,
    pub first: Ticket,
}

impl Tickets {
    /// Issues a new ticket for each of `count` commands.
    pub fn issue(&self, context: &Context, count: usize) -> Awaited<'_> {
        let mut numbers = self.numbers.lock();
        let session = *numbers.session.get_or_insert_with(|| context.env.random());
        let number = numbers.next;
        numbers.next += count.max(1) as u64;
        numbers.awaited.insert(number);
        let oldest = *numbers.awaited.first().expect("one was just added");
        Awaited { tickets: self, first: Ticket { sender: context.me, session, number, oldest, digest: None } }
    }
}

impl Awaited<'_> {
    /// Wraps each command with its ticket.
    pub fn wrap(&self, commands: Vec<Command>, version: Version) -> Vec<Command> {
        let by = CREDENTIALS.try_with(Vec::clone).unwrap_or_default();
        let wrap = |(number, command)| Command::Once {
            ticket: Ticket { number, ..self.first }.with_digest(digest(&command), version),
            command: Box::new(command),
            by: by.clone(),
        };
        (self.first.number..).zip(commands).map(wrap).collect()
    }
}

fn digest(command: &Command) -> u32 {
    let digest = Digest::of(&tideline_transport::encode(command));
    u32::from_le_bytes(*digest.0.first_chunk().expect("a digest is longer"))
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.tickets.numbers.lock().awaited.remove(&self.first.number);
    }
}
