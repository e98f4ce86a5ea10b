//! Latency distributions and traffic counts that merge across threads and machines.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A distribution of durations, in microseconds with three significant digits.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three significant digits are supported"))
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets
            .into_iter()
            .for_each(|(microseconds, count)| histogram.add_samples(microseconds, count));
        histogram
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        let buckets = histogram.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl LatencyHistogram {
    /// Adds one sample.
    pub fn add_sample(&mut self, duration: Duration) {
        self.add_samples(duration.as_micros() as u64, 1);
    }

    fn add_samples(&mut self, microseconds: u64, count: u64) {
        // 2^40 microseconds are 12 days.
        self.0.record_n(microseconds.min(1 << 40), count).expect("the histogram resizes itself");
    }

    /// Adds all samples of `other`.
    pub fn merge_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Rounds each sample up by less than 1.6%, which leaves a sixteenth of the distinct values.
    pub fn reduce_precision(&mut self) {
        const SIGNIFICANT_BIT_COUNT: u32 = 7;
        let round_up = |(microseconds, count): (u64, u64)| {
            let low_bits =
                u64::MAX.unbounded_shr(microseconds.leading_zeros() + SIGNIFICANT_BIT_COUNT);
            (microseconds | low_bits, count)
        };
        *self =
            Vec::from(std::mem::take(self)).into_iter().map(round_up).collect::<Vec<_>>().into();
    }

    /// Returns the number of samples.
    pub fn get_sample_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the duration in milliseconds below which the fraction `quantile` of samples lies.
    pub fn compute_quantile(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

/// What the players measured during some interval.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// From the time at which a tick was due to the arrival of its update.
    pub update_latency: LatencyHistogram,
    /// From sending a ping to the arrival of its pong.
    pub reply_latency: LatencyHistogram,
    /// From sending an input to the arrival of the first update that includes it.
    pub input_latency: LatencyHistogram,
    /// A lower bound on how late each tick started: the time from when it was due until the
    /// newest input that it includes was sent.
    pub tick_lateness: LatencyHistogram,
    /// How late the bots sent their inputs. High values mean that the bots lack CPU.
    pub bot_lateness: LatencyHistogram,
    /// The number of inputs that the client library refused because its window was full.
    pub refused_input_count: u64,
}

impl Measurements {
    /// Reduces the precision of every histogram.
    pub fn reduce_precision(&mut self) {
        self.update_latency.reduce_precision();
        self.reply_latency.reduce_precision();
        self.input_latency.reduce_precision();
        self.tick_lateness.reduce_precision();
        self.bot_lateness.reduce_precision();
    }

    /// Adds everything in `other`.
    pub fn merge_measurements(&mut self, other: &Self) {
        self.update_latency.merge_histogram(&other.update_latency);
        self.reply_latency.merge_histogram(&other.reply_latency);
        self.input_latency.merge_histogram(&other.input_latency);
        self.tick_lateness.merge_histogram(&other.tick_lateness);
        self.bot_lateness.merge_histogram(&other.bot_lateness);
        self.refused_input_count += other.refused_input_count;
    }
}
