//! Makes a receipt's request exclude the documents that its answer has left out as self-kept. Anyone can then rerun
//! it, without the person's grants or the authors of writes.

use tideline_model::DocId;

use crate::{ExplainRequest, FilterBody, ReportRequest, SearchRequest, TermsRequest};

impl SearchRequest {
    /// The request must be [`Self::within`] an access filter.
    pub fn without(mut self, ids: &[DocId]) -> Self {
        FilterBody::exclude(&mut self.filter, ids);
        self
    }
}

impl ReportRequest {
    /// The request must be [`Self::within`] an access filter.
    pub fn without(mut self, ids: &[DocId]) -> Self {
        if let Self::Terms(TermsRequest { filter, .. }) = &mut self {
            FilterBody::exclude(filter, ids);
        }
        let (Self::Explain(ExplainRequest { within, .. }) | Self::Terms(TermsRequest { within, .. })) =
            &mut self;
        FilterBody::exclude(within, ids);
        self
    }
}
