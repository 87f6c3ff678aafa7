//! Finds the collections and keys whose requests have lately taken the most CPU.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

/// So many names are shown, which bounds the time series of a scrape.
const SHOWN_NAMES: usize = 10;
/// When this many are counted, the idler half is forgotten.
const MAX_NAMES: usize = 1024;
/// Work counts as recent for between one and two of these periods.
const PERIOD: Duration = Duration::from_secs(30);

/// Whom a request was for. It travels to the middleware that counts it as an extension of the response.
#[derive(Clone)]
pub struct Consumer {
    /// It is empty if the route names none.
    pub collection: String,
    pub key: String,
}

pub struct Busiest {
    /// When the last period and the present one began.
    began: [Instant; 2],
    /// Each name's CPU time in both.
    cpu: HashMap<String, [Duration; 2]>,
}

impl Default for Busiest {
    fn default() -> Self {
        Self { began: [Instant::now(); 2], cpu: HashMap::new() }
    }
}

impl Busiest {
    pub fn add(&mut self, name: &str, cpu: Duration) {
        self.advance();
        if let Some([_, present]) = self.cpu.get_mut(name) {
            return *present += cpu;
        }
        if self.cpu.len() == MAX_NAMES {
            self.ranking().into_iter().skip(MAX_NAMES / 2).for_each(|(name, _)| _ = self.cpu.remove(&name));
        }
        self.cpu.insert(name.to_owned(), [Duration::ZERO, cpu]);
    }

    /// The busiest names first, each with the mean number of cores that it has used.
    pub fn top(&mut self) -> Vec<(String, f64)> {
        self.advance();
        let span = self.began[0].elapsed().max(Duration::from_secs(1));
        let top = self.ranking().into_iter().take(SHOWN_NAMES);
        top.map(|(name, cpu)| (name, cpu.div_duration_f64(span))).collect()
    }

    fn ranking(&self) -> Vec<(String, Duration)> {
        let mut all =
            Vec::from_iter(self.cpu.iter().map(|(name, [last, present])| (name.clone(), *last + *present)));
        all.sort_unstable_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
        all
    }

    fn advance(&mut self) {
        let age = self.began[1].elapsed();
        if age >= 2 * PERIOD {
            *self = Self::default();
        } else if age >= PERIOD {
            self.began = [self.began[1], self.began[1] + PERIOD];
            self.cpu.retain(|_, cpu| {
                *cpu = [cpu[1], Duration::ZERO];
                !cpu[0].is_zero()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_busy_name_outlasts_any_number_of_idle_ones_and_is_forgotten_a_minute_after_its_work() {
        let mut busiest = Busiest::default();
        busiest.add("acme", PERIOD);
        (0..10_000).for_each(|name| busiest.add(&name.to_string(), Duration::from_millis(1)));
        assert!(busiest.cpu.len() <= MAX_NAMES);
        tokio::time::sleep(PERIOD).await;
        assert_eq!((busiest.top().len(), &busiest.top()[0]), (SHOWN_NAMES, &("acme".to_owned(), 1.0)));
        tokio::time::sleep(PERIOD).await;
        assert_eq!(busiest.top(), []);
    }
}
