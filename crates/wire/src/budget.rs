//! Splits a list that grows with the data over as many frames as it takes.

use prost::Message;

/// An item's tag and length, in a frame that is under 2 MiB.
const FIELD_BYTES: usize = 5;

/// The room that is left in one frame.
pub struct FrameBudget {
    left: usize,
    is_empty: bool,
}

impl FrameBudget {
    pub fn new(bytes: usize) -> Self {
        Self { left: bytes, is_empty: true }
    }

    /// Makes room for the item if it fits. The first always does, or the list would never end.
    pub fn take(&mut self, item: &impl Message) -> bool {
        let bytes = item.encoded_len() + FIELD_BYTES;
        let fits = std::mem::take(&mut self.is_empty) || bytes <= self.left;
        if fits {
            self.left = self.left.saturating_sub(bytes);
        }
        fits
    }

    /// The items in their order, a frame's worth at a time.
    pub fn split<T: Message>(
        bytes: usize,
        items: impl IntoIterator<Item = T>,
    ) -> impl Iterator<Item = Vec<T>> {
        let mut items = items.into_iter().peekable();
        std::iter::from_fn(move || {
            let mut budget = Self::new(bytes);
            let part = Vec::from_iter(std::iter::from_fn(|| items.next_if(|item| budget.take(item))));
            (!part.is_empty()).then_some(part)
        })
    }
}
