//! Container images: finding one in a directory, an archive or a registry, flattening its layers into one
//! tree, and storing its files on a host. All calls block. See `docs/images.md`.

mod config;
mod digest;
mod import;
mod layer;
mod limits;
mod reference;
mod root;
mod source;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod users;

pub use self::config::ImageConfig;
pub use self::import::{ImportProgress, import_image};
pub use self::reference::{ImageReference, parse_digest};
pub use self::source::{ImageSource, RegistryPolicy, SourceOptions, find_docker_config};
pub use self::store::{
    BlobIdentity, BlobLease, BlobReader, BlobWriter, ImageDescription, ImageKey, ImageStore,
    StoredImage,
};
