//! Lets work reserve its memory, although it knows nothing of the node that it runs on.

use std::sync::Arc;

use crate::{Error, ErrorCode, Result};

/// Memory is reserved in multiples of this, and work that needs less reserves none.
const UNIT_BYTES: usize = 64 << 10;
/// [In a crowd](Room::in_crowd), only so much goes unreserved. Any search takes more than this whatever it asks.
const FREE_IN_CROWD_BYTES: usize = 16 << 10;

/// Memory that stays reserved until this is dropped.
pub type Reserved = Box<dyn Send + Sync>;

/// Where memory is reserved.
#[derive(Clone)]
pub struct Room {
    reserve: Option<Arc<Reserve>>,
    /// Work that needs no more than this reserves nothing.
    free_bytes: usize,
}

/// Takes a number of bytes, and whether they are for a cache.
type Reserve = dyn Fn(usize, bool) -> Result<Reserved> + Send + Sync;

/// A reservation in a [`Room`] that grows with its work, and ends when it is dropped. The default is in [`Room::NONE`].
pub struct Held {
    room: Room,
    bytes: usize,
    reserved_bytes: usize,
    reserved: Vec<Reserved>,
}

impl Room {
    /// It refuses all work but such as needs to reserve nothing.
    pub const NONE: Self = Self { reserve: None, free_bytes: UNIT_BYTES };

    /// For tests, and for programs that are no node. `testing/tidy` keeps it out of a node's code.
    pub fn without_limit() -> Self {
        Self::new(|_| Ok(Box::new(())))
    }

    /// `reserve` takes a number of bytes, and fails if there is no room for them.
    pub fn new(reserve: impl Fn(usize) -> Result<Reserved> + Send + Sync + 'static) -> Self {
        Self::with_caches(move |bytes, _| reserve(bytes))
    }

    /// Like [`Self::new`], but `reserve` is also told whether [`Self::hold_for_cache`] has asked.
    pub fn with_caches(reserve: impl Fn(usize, bool) -> Result<Reserved> + Send + Sync + 'static) -> Self {
        Self { reserve: Some(Arc::new(reserve)), free_bytes: UNIT_BYTES }
    }

    /// The same room, for one of so many pieces of work that what each may leave unreserved would add up.
    pub fn in_crowd(self) -> Self {
        Self { free_bytes: FREE_IN_CROWD_BYTES, ..self }
    }

    /// Reserves for reading something that stays in memory after the work. Keep the result until it has been read.
    pub fn hold_for_cache(&self, bytes: usize) -> Result<Option<Reserved>> {
        (bytes > UNIT_BYTES).then(|| self.reserve(bytes, true)).transpose()
    }

    fn reserve(&self, bytes: usize, is_for_cache: bool) -> Result<Reserved> {
        let lacking = || Error::new(ErrorCode::TooLarge, "no memory has been set aside for this work");
        self.reserve.as_ref().ok_or_else(lacking)?(bytes, is_for_cache)
    }

    /// A reservation that is still empty.
    pub fn held(&self) -> Held {
        Held { room: self.clone(), bytes: 0, reserved_bytes: 0, reserved: Vec::new() }
    }

    pub fn hold(&self, bytes: usize) -> Result<Held> {
        let mut held = self.held();
        held.add(bytes)?;
        Ok(held)
    }
}

impl Default for Held {
    fn default() -> Self {
        Room::NONE.held()
    }
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Reserves so many more bytes. Call it before they are allocated.
    #[inline]
    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.grow_to(self.bytes + bytes)
    }

    /// Makes the reservation at least this large.
    #[inline]
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.reserved_bytes.max(self.room.free_bytes) {
            let more =
                bytes.next_multiple_of(UNIT_BYTES.min(bytes.next_power_of_two())) - self.reserved_bytes;
            self.reserved.push(self.room.reserve(more, false)?);
            self.reserved_bytes += more;
        }
        self.bytes = self.bytes.max(bytes);
        Ok(())
    }
}
