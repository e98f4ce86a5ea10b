//! The parts of a compatibility class: the versions of the protocols, and a hash of the CPU.

/// Precedes the hash of the CPU, in the classes of all releases.
pub const CPU_SEPARATOR: &str = "-cpu-";

/// Returns whether hosts of the two classes could be paired if their CPUs were equal.
pub fn has_same_protocols(first_class: &str, second_class: &str) -> bool {
    first_class.split(CPU_SEPARATOR).next() == second_class.split(CPU_SEPARATOR).next()
}

/// Returns whether `class` is of release 0.1.0 or one of its pre-releases. Their agents ignore the
/// identifier of a signal, and admit no token that is limited to ports.
pub fn is_first_release(class: &str) -> bool {
    matches!(class.split('-').next(), Some("peer1" | "peer2"))
}

/// Returns whether `class` is of release 0.2.0 or an earlier one. Their agents truncate the modification
/// times of copied files, and drop `final_replica` from a match record that they write.
pub fn is_second_release_or_earlier(class: &str) -> bool {
    is_first_release(class) || class.starts_with("peer3-")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_peer_protocols_1_and_2_are_of_the_first_release() {
        let classes = ["peer2-runtime-f-cpu-b", "peer3-runtime2-cpu-b", "peer20-runtime9-cpu-b"];
        assert_eq!(classes.map(is_first_release), [true, false, false]);
    }
}
