//! The two mixes that the benchmark can send, and how one of their requests is sent.

use std::fmt;
use std::time::Duration;

use tideline_api::{ReportRequest, SearchRequest, SearchResponse, TermsResponse};
use tideline_client::{Client, Failure, SearchOptions};
use tideline_corpus::{Corpus, Firm, Mix, Request, Task};
use tideline_model::{Profile, Snapshot};

/// What the benchmark sends.
#[derive(Clone, Debug)]
pub enum Workload {
    /// Ranked searches, beside small writes that replace documents.
    Ranked(Mix),
    /// A law firm's day, beside reviewers who fetch documents and tag them.
    Day(Firm),
}

/// A class of requests that all cost about the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Ranked(tideline_corpus::Class),
    Day(Task),
}

/// One generated request.
pub struct Asked {
    pub number: u64,
    pub class: Class,
    pub request: Request,
    /// The matter of a day's request, if it has one.
    pub matter: Option<u64>,
}

#[derive(Clone)]
pub enum Response {
    Search(Box<SearchResponse>),
    Terms(Box<TermsResponse>),
}

impl Workload {
    /// The `number`-th request of the mix, or of `only` one of its classes.
    pub(crate) fn request(&self, corpus: &Corpus, only: Option<Class>, number: u64) -> Asked {
        let ranked = |mix: &Mix| {
            let (class, search) = corpus.search(mix, number);
            Asked { number, class: Class::Ranked(class), request: search.into(), matter: None }
        };
        match (self, only) {
            (_, Some(Class::Ranked(class))) => ranked(&Mix {
                kinds: vec![(class.kind, 1)],
                depths: vec![(class.k, 1)],
                in_one_matter_percent: if class.in_one_matter { 100 } else { 0 },
            }),
            (Self::Ranked(mix), _) => ranked(mix),
            (Self::Day(firm), _) => {
                let task = if let Some(Class::Day(task)) = only { task } else { firm.task(number) };
                let (request, matter) = (firm.request(task, number), firm.matter_asked(task, number));
                Asked { number, class: Class::Day(task), request, matter }
            }
        }
    }

    /// Whether no search of the mix asks for more hits than those of this class.
    pub(crate) fn is_deepest(&self, class: Class) -> bool {
        match (self, class) {
            (Self::Ranked(mix), Class::Ranked(class)) => mix.depths.iter().all(|&(k, _)| k <= class.k),
            _ => false,
        }
    }

    /// The name of the collection for a request in this matter.
    pub(crate) fn collection(&self, base: &str, matter: Option<u64>) -> String {
        match (self, matter) {
            (Self::Day(firm), Some(matter)) => firm.collection(base, matter),
            _ => base.to_owned(),
        }
    }
}

impl Asked {
    pub async fn send(
        &self,
        node: &Client,
        collection: &str,
        timeout: Duration,
    ) -> Result<Response, Failure> {
        match &self.request {
            Request::Search(search) => {
                let options = SearchOptions { timeout: Some(timeout), profile: true, request_id: None };
                let response =
                    node.search_with_receipt(collection, &SearchRequest::new(search, &options)).await?;
                Ok(Response::Search(Box::new(response)))
            }
            Request::Terms(report) => {
                let ReportRequest::Terms(mut request) = ReportRequest::new(report) else {
                    unreachable!("the day's only reports are of terms")
                };
                request.timeout_ms = Some(timeout.as_millis() as u32);
                Ok(Response::Terms(Box::new(node.terms(collection, &request).await?)))
            }
        }
    }
}

impl Response {
    pub fn snapshot(&self) -> Snapshot {
        match self {
            Self::Search(response) => response.snapshot,
            Self::Terms(response) => response.snapshot,
        }
    }

    /// A report has none.
    pub fn take_profile(&mut self) -> Profile {
        match self {
            Self::Search(response) => response.profile.take().unwrap_or_default(),
            Self::Terms(_) => Profile::default(),
        }
    }
}

impl fmt::Display for Class {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ranked(class) => class.fmt(f),
            Self::Day(task) => task.fmt(f),
        }
    }
}
