//! Issues the [`Ticket`]s by which the log tells a late copy of a command from a new request.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tideline_state::{Command, Ticket};

use crate::context::Context;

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
    first: u64,
}

impl Tickets {
    /// Wraps each command with a new ticket.
    pub fn issue(&self, context: &Context, commands: Vec<Command>) -> (Vec<Command>, Awaited<'_>) {
        let mut numbers = self.numbers.lock();
        let session = *numbers.session.get_or_insert_with(|| context.env.random());
        let first = numbers.next;
        numbers.next += commands.len().max(1) as u64;
        numbers.awaited.insert(first);
        let oldest = *numbers.awaited.first().expect("one was just added");
        let wrap = |(number, command)| {
            let ticket = Ticket { sender: context.me, session, number, oldest };
            Command::Once { ticket, command: Box::new(command) }
        };
        ((first..).zip(commands).map(wrap).collect(), Awaited { tickets: self, first })
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.tickets.numbers.lock().awaited.remove(&self.first);
    }
}
