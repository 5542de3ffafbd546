use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

/// A node's metrics and readiness at one moment.
pub struct Snapshot {
    registry: Registry,
    ready: Family<[(&'static str, &'static str); 1], Gauge>,
    checks: Vec<(&'static str, Result<(), String>)>,
}

impl Snapshot {
    /// Metrics are named `postern_ROLE_NAME`.
    pub fn new(role: &str) -> Self {
        let mut registry = Registry::with_prefix(format!("postern_{role}"));
        let ready = Family::default();
        registry.register("ready", "Whether a readiness check passes", ready.clone());
        Self { registry, ready, checks: Vec::new() }
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: f64) -> &mut Self {
        self.registry.register(name, help, ConstGauge::new(value));
        self
    }

    /// A series at 1 for each of the label's values, which must be plain words.
    pub fn flags(&mut self, name: &str, help: &str, label: &'static str, values: &[String]) -> &mut Self {
        self.gauges(name, help, label, values.iter().map(|value| (value.clone(), 1)))
    }

    /// A series for each of the label's values, which must be plain words.
    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        series: impl Iterator<Item = (String, u64)>,
    ) -> &mut Self {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        series.for_each(|(word, value)| _ = family.get_or_create(&[(label, word)]).set(value as i64));
        self.registry.register(name, help, family);
        self
    }

    /// Its name gets the suffix `_total`.
    pub fn counter(&mut self, name: &str, help: &str, value: u64) -> &mut Self {
        self.registry.register(name, help, ConstCounter::new(value));
        self
    }

    /// One condition of readiness, with the reason if it does not hold.
    pub fn check(&mut self, name: &'static str, outcome: Result<(), String>) -> &mut Self {
        self.ready.get_or_create(&[("check", name)]).set(outcome.is_ok().into());
        self.checks.push((name, outcome));
        self
    }

    pub fn metrics(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("a string takes any text");
        text
    }

    /// Whether all checks pass, or the one named, and a line about each.
    pub(crate) fn readiness(&self, only: Option<&str>) -> (bool, String) {
        let checks = || self.checks.iter().filter(|(name, _)| only.is_none_or(|only| only == *name));
        let lines = checks().map(|(name, outcome)| match outcome {
            Ok(()) => format!("{name}: yes\n"),
            Err(reason) => format!("{name}: no, {reason}\n"),
        });
        (checks().all(|(_, outcome)| outcome.is_ok()), lines.collect())
    }
}
