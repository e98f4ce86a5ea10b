//! Builds the programs and servers.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use understudy_protocol::program::{Port, ProgramSpec, Transport};

/// Debian's interpreter. A `python3` in `PATH` may be a wrapper that starts child processes.
const PYTHON_PATH: &str = "/usr/bin/python3";

/// An implementation of the tick server.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum ServerKind {
    /// C++ with a thread for each connection, and a data race that reaches the output.
    ThreadedCpp,
    /// Statically linked C with epoll and a timerfd.
    StaticC,
    /// Go with goroutines and garbage collection.
    Go,
    /// Python with asyncio.
    Python,
    /// JavaScript on Node.
    Node,
    /// Rust with the multi-threaded tokio runtime.
    Tokio,
    /// Java with threads, on a JVM with default options.
    Java,
}

/// Builds the server `kind` in `output_directory`. It listens on UDP and TCP port `port_number`.
pub fn build_server(
    kind: ServerKind,
    port_number: u16,
    output_directory: &Path,
) -> Result<ProgramSpec> {
    let get_source = |name: &str| get_crate_directory().join("servers").join(name);
    let executable = output_directory.join(kind.to_string());
    let mut program = match kind {
        ServerKind::ThreadedCpp => compile_source(&get_source("server.cpp"), &[], &executable)?,
        ServerKind::StaticC => compile_source(&get_source("server.c"), &["-static"], &executable)?,
        ServerKind::Go => {
            let mut command = Command::new("go");
            command.args(["build", "-o"]).arg(&executable).arg(get_source("server.go"));
            run_tool(command.env("CGO_ENABLED", "0"))?;
            create_program(&executable)?
        }
        ServerKind::Python => create_interpreted_program(PYTHON_PATH, &get_source("server.py"))?,
        ServerKind::Node => create_node_program(&get_source("server.mjs"))?,
        ServerKind::Tokio => build_package("tokio-tick-server", "debug", &executable)?,
        ServerKind::Java => compile_java(&get_source("Server.java"), &executable)?,
    };
    program.arguments.push(port_number.to_string());
    let transports = [Transport::Udp, Transport::Tcp];
    program.ports = transports.map(|transport| Port { transport, number: port_number }).into();
    Ok(program)
}

/// Returns a program that runs `server` behind `tini` and `servers/start.sh`.
pub fn wrap_server(mut server: ProgramSpec) -> Result<ProgramSpec> {
    let script = convert_path(&get_crate_directory().join("servers/start.sh"))?;
    let executable = std::mem::replace(&mut server.program, "/usr/bin/tini".into());
    server.arguments.splice(..0, ["-s".into(), "--".into(), script.clone(), executable.clone()]);
    server.read_paths.extend([script, executable]);
    Ok(server)
}

/// The programs of `servers/outbound`.
#[derive(Debug, Clone)]
pub struct OutboundPrograms {
    /// The HTTPS and gRPC services.
    pub backend: ProgramSpec,
    /// The servers that call the services and Redis, each with the name of its language.
    pub servers: [(&'static str, ProgramSpec); 3],
}

/// Builds `servers/outbound` in `output_directory`. The first call installs the packages of Node.
pub fn build_outbound_programs(output_directory: &Path) -> Result<OutboundPrograms> {
    let directory = get_crate_directory().join("servers/outbound");
    let node_server = build_node_package(&directory)?;
    let go_server = build_go_client(&directory.join("server.go"), &output_directory.join("go"))?;
    Ok(OutboundPrograms {
        backend: create_interpreted_program(PYTHON_PATH, &directory.join("backend.py"))?,
        servers: [
            ("go", go_server),
            ("node", node_server),
            (
                "python",
                create_interpreted_program(PYTHON_PATH, &directory.join("calling_server.py"))?,
            ),
        ],
    })
}

/// A program of `servers/agones`.
#[derive(Debug, Clone, Copy)]
pub enum AgonesClient {
    /// A server on TCP port 7000 with the SDK of Agones, whose players choose its calls.
    Node,
    /// A sequence of calls through grpc-go, HTTP and a WebSocket.
    Go,
    /// A sequence of calls through the C core of gRPC.
    Python,
}

/// Builds `client` in `output_directory`, with the default SDK server.
pub fn build_agones_client(client: AgonesClient, output_directory: &Path) -> Result<ProgramSpec> {
    let directory = get_crate_directory().join("servers/agones");
    let program = match client {
        AgonesClient::Node => {
            let mut program = build_node_package(&directory)?;
            program.arguments.push("7000".into());
            ProgramSpec { ports: Port::list_ports(&[], &[7000]), ..program }
        }
        AgonesClient::Go => {
            build_go_client(&directory.join("client.go"), &output_directory.join("go"))?
        }
        AgonesClient::Python => {
            create_interpreted_program(PYTHON_PATH, &directory.join("grpc_client.py"))?
        }
    };
    Ok(ProgramSpec { agones: Some(Box::default()), ..program })
}

/// Returns `server.mjs` of the package in `directory`. The first call installs its dependencies.
fn build_node_package(directory: &Path) -> Result<ProgramSpec> {
    // Tests in other threads and processes use the same directory.
    let lock_file = std::fs::File::open(directory)?;
    lock_file.lock()?;
    if !directory.join("node_modules/.package-lock.json").exists() {
        run_tool(Command::new("npm").arg("ci").current_dir(directory))?;
    }
    let read_paths = vec![convert_path(directory)?];
    Ok(ProgramSpec { read_paths, ..create_node_program(&directory.join("server.mjs"))? })
}

/// Builds the Go file `source`, which may import the libraries of Debian.
fn build_go_client(source: &Path, executable: &Path) -> Result<ProgramSpec> {
    let mut command = Command::new("go");
    command.args(["build", "-o"]).arg(executable).arg(source);
    command.env("GOPATH", "/usr/share/gocode").env("GO111MODULE", "off");
    run_tool(command.env("CGO_ENABLED", "0"))?;
    create_program(executable)
}

/// Builds `programs/FILE_NAME` in `output_directory`. `options` are for the compiler.
pub fn build_program(
    file_name: &str,
    options: &[&str],
    output_directory: &Path,
) -> Result<ProgramSpec> {
    let source = get_crate_directory().join("programs").join(file_name);
    if file_name.ends_with(".py") {
        return create_interpreted_program(PYTHON_PATH, &source);
    }
    if file_name.ends_with(".mjs") {
        return create_node_program(&source);
    }
    let executable = output_directory.join(source.file_stem().unwrap_or_default());
    if file_name.ends_with(".java") {
        return compile_java(&source, &executable);
    }
    if file_name.ends_with(".go") {
        let mut command = Command::new("go");
        run_tool(command.arg("build").args(options).arg("-o").arg(&executable).arg(source))?;
        return create_program(&executable);
    }
    compile_source(&source, options, &executable)
}

/// Builds the executable of `package` in the subdirectory `profile` of `target_directory`: `debug` or `release`.
pub fn build_package(package: &str, profile: &str, target_directory: &Path) -> Result<ProgramSpec> {
    let mut command = Command::new(env!("CARGO"));
    command.args(["build", "--offline", "--package", package, "--target-dir"]);
    command.arg(target_directory).args((profile == "release").then_some("--release"));
    run_tool(command.current_dir(get_crate_directory()))?;
    create_program(&target_directory.join(profile).join(package))
}

fn get_crate_directory() -> PathBuf {
    env!("CARGO_MANIFEST_DIR").into()
}

/// Compiles the C or C++ file `source` to `executable`. `options` are for the compiler.
pub fn compile_source(source: &Path, options: &[&str], executable: &Path) -> Result<ProgramSpec> {
    let is_cpp = source.extension().is_some_and(|extension| extension == "cpp");
    let mut command = Command::new(if is_cpp { "c++" } else { "cc" });
    command.args(["-O2", "-Wall", "-Wextra", "-pthread", "-o"]).arg(executable).arg(source);
    run_tool(command.args(options).arg("-lm"))?;
    create_program(executable)
}

/// Compiles `source`, whose main class has the name of the file, to `class_directory`.
fn compile_java(source: &Path, class_directory: &Path) -> Result<ProgramSpec> {
    let mut command = Command::new("javac");
    run_tool(command.args(["-Xlint:all", "-Werror", "-d"]).arg(class_directory).arg(source))?;
    let mut program = create_interpreted_program("/usr/bin/java", class_directory)?;
    program.arguments.insert(0, "--class-path".into());
    program.arguments.push(convert_path(Path::new(source.file_stem().unwrap_or_default()))?);
    Ok(program)
}

fn create_program(executable: &Path) -> Result<ProgramSpec> {
    Ok(ProgramSpec::new(convert_path(executable)?, Vec::new()))
}

fn create_interpreted_program(interpreter: &str, source: &Path) -> Result<ProgramSpec> {
    let read_paths = vec![convert_path(source)?];
    Ok(ProgramSpec { read_paths: read_paths.clone(), ..ProgramSpec::new(interpreter, read_paths) })
}

/// Returns the program that runs the script `source` with Node.
pub fn create_node_program(source: &Path) -> Result<ProgramSpec> {
    let node_path = run_tool(Command::new("node").args(["--print", "process.execPath"]))?;
    create_interpreted_program(node_path.trim_end(), source)
}

fn convert_path(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("{path:?} is not UTF-8"))?.to_owned())
}

/// Runs `command`, and returns its standard output.
fn run_tool(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed with {}:\n{stderr}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}
