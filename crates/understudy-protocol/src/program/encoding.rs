//! The encoding of [`ProgramSpec`]. Recordings fix its fields, so later ones are in a further variant of
//! what was an `Option`.

use serde::{Deserialize, Serialize};

use super::{AgonesSpec, ImageSpec, Port, ProgramSpec, User};

/// The first two variants have the encoding of `Option<String>`.
#[derive(Serialize, Deserialize)]
enum EncodedContext {
    Default,
    WorkingDirectory(String),
    Full {
        working_directory: Option<String>,
        user: User,
        image: Option<ImageSpec>,
    },
    Agones {
        working_directory: Option<String>,
        user: User,
        image: Option<ImageSpec>,
        agones: Box<AgonesSpec>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedProgramSpec {
    program: String,
    arguments: Vec<String>,
    environment: Vec<(String, String)>,
    read_paths: Vec<String>,
    context: EncodedContext,
    ports: Vec<Port>,
    memory_limit_bytes: u64,
    hang_timeout_seconds: u32,
}

impl From<ProgramSpec> for EncodedProgramSpec {
    fn from(spec: ProgramSpec) -> Self {
        let ProgramSpec { working_directory, user, image, agones, .. } = spec;
        let context = if let Some(agones) = agones {
            EncodedContext::Agones { working_directory, user, image, agones }
        } else if image.is_none() && user == User::default() {
            working_directory.map_or(EncodedContext::Default, EncodedContext::WorkingDirectory)
        } else {
            EncodedContext::Full { working_directory, user, image }
        };
        Self {
            program: spec.program,
            arguments: spec.arguments,
            environment: spec.environment,
            read_paths: spec.read_paths,
            context,
            ports: spec.ports,
            memory_limit_bytes: spec.memory_limit_bytes,
            hang_timeout_seconds: spec.hang_timeout_seconds,
        }
    }
}

impl From<EncodedProgramSpec> for ProgramSpec {
    fn from(spec: EncodedProgramSpec) -> Self {
        let (working_directory, user, image, agones) = match spec.context {
            EncodedContext::Default => (None, User::default(), None, None),
            EncodedContext::WorkingDirectory(path) => (Some(path), User::default(), None, None),
            EncodedContext::Full { working_directory, user, image } => {
                (working_directory, user, image, None)
            }
            EncodedContext::Agones { working_directory, user, image, agones } => {
                (working_directory, user, image, Some(agones))
            }
        };
        Self {
            program: spec.program,
            arguments: spec.arguments,
            environment: spec.environment,
            read_paths: spec.read_paths,
            working_directory,
            user,
            image,
            ports: spec.ports,
            memory_limit_bytes: spec.memory_limit_bytes,
            hang_timeout_seconds: spec.hang_timeout_seconds,
            agones,
        }
    }
}
