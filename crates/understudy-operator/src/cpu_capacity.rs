//! The setting `cpu_capacity`: a number of cores, which may have a fraction.

use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use understudy_protocol::records::{MILLICORES_PER_CORE, convert_to_cores};

const CORE_RANGE: RangeInclusive<f64> = 0.01..=100_000.0;

/// The CPU that the matches of a host may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct CpuCapacity {
    millicores: u32,
}

impl CpuCapacity {
    /// Returns the capacity in thousandths of a core.
    pub fn get_millicores(self) -> u32 {
        self.millicores
    }
}

impl TryFrom<f64> for CpuCapacity {
    type Error = String;

    fn try_from(cores: f64) -> Result<Self, String> {
        if !CORE_RANGE.contains(&cores) {
            return Err(format!(
                "cpu_capacity is {cores}; expected a number of cores in {CORE_RANGE:?}"
            ));
        }
        Ok(Self { millicores: (cores * f64::from(MILLICORES_PER_CORE)).round() as u32 })
    }
}

impl From<CpuCapacity> for f64 {
    fn from(capacity: CpuCapacity) -> Self {
        convert_to_cores(capacity.millicores)
    }
}

impl FromStr for CpuCapacity {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse::<f64>().map_err(|_| "expected a number of cores, such as 6 or 1.5")?.try_into()
    }
}
