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
        ServerKind::Tokio => {
            let mut command = Command::new(env!("CARGO"));
            command.args(["build", "--offline", "--package", "tokio-tick-server", "--target-dir"]);
            run_tool(command.arg(&executable).current_dir(get_crate_directory()))?;
            create_program(&executable.join("debug/tokio-tick-server"))?
        }
        ServerKind::Java => compile_java(&get_source("Server.java"), &executable)?,
    };
    program.arguments.push(port_number.to_string());
    let transports = [Transport::Udp, Transport::Tcp];
    program.ports = transports.map(|transport| Port { transport, number: port_number }).into();
    Ok(program)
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
    if !directory.join("node_modules/.package-lock.json").exists() {
        run_tool(Command::new("npm").arg("ci").current_dir(&directory))?;
    }
    let node_server = ProgramSpec {
        read_paths: vec![convert_path(&directory)?],
        ..create_node_program(&directory.join("server.mjs"))?
    };
    let executable = output_directory.join("go");
    let mut command = Command::new("go");
    command.args(["build", "-o"]).arg(&executable).arg(directory.join("server.go"));
    // Debian installs the sources of Go libraries there.
    command.env("GOPATH", "/usr/share/gocode").env("GO111MODULE", "off");
    run_tool(command.env("CGO_ENABLED", "0"))?;
    Ok(OutboundPrograms {
        backend: create_interpreted_program(PYTHON_PATH, &directory.join("backend.py"))?,
        servers: [
            ("go", create_program(&executable)?),
            ("node", node_server),
            (
                "python",
                create_interpreted_program(PYTHON_PATH, &directory.join("calling_server.py"))?,
            ),
        ],
    })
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
    let executable = output_directory.join(file_name).with_extension("");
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

fn create_node_program(source: &Path) -> Result<ProgramSpec> {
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
