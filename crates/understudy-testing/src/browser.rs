//! A headless Chromium that is driven through its DevTools pipe.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::wait_until;

const TIMEOUT: Duration = Duration::from_secs(60);

const OPTIONS: [&str; 11] = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
    "--ignore-certificate-errors",
    "--remote-debugging-pipe",
];

/// A browser with one tab.
pub struct Browser {
    process: Child,
    replies: BufReader<ChildStdout>,
    request_count: u64,
    /// The session of the only tab.
    session_id: Value,
    _profile_directory: TempDir,
}

impl Browser {
    /// Starts Chromium, and navigates to `url`.
    pub fn open_page(url: &str) -> Self {
        let profile_directory = TempDir::new().unwrap();
        let mut command = Command::new("sh");
        // Chromium reads requests from descriptor 3, and writes replies to descriptor 4.
        command.args(["-c", r#"exec chromium "$@" 3<&0 4>&1 >/dev/null 2>&1"#, "-"]).args(OPTIONS);
        command.arg(format!("--user-data-dir={}", profile_directory.path().display()));
        if rustix::process::geteuid().is_root() {
            command.arg("--no-sandbox");
        }
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut browser = Self {
            replies: BufReader::new(process.stdout.take().unwrap()),
            process,
            request_count: 0,
            session_id: json!(""),
            _profile_directory: profile_directory,
        };
        let target = browser.call_method("Target.createTarget", json!({"url": "about:blank"}));
        let parameters = json!({"targetId": target["targetId"], "flatten": true});
        browser.session_id =
            browser.call_method("Target.attachToTarget", parameters)["sessionId"].take();
        browser.call_method("Page.navigate", json!({"url": url}));
        browser
    }

    /// Returns the result of a method of the DevTools protocol.
    pub fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        self.request_count += 1;
        let request = json!({
            "id": self.request_count, "sessionId": self.session_id, "method": method,
            "params": parameters,
        });
        write!(self.process.stdin.as_mut().unwrap(), "{request}\0").unwrap();
        loop {
            let mut bytes = Vec::new();
            self.replies.read_until(0, &mut bytes).unwrap();
            assert_eq!(bytes.pop(), Some(0), "Chromium exited during {method}");
            let mut reply: Value = serde_json::from_slice(&bytes).unwrap();
            if reply["id"] == self.request_count {
                assert!(reply["error"].is_null(), "{method} failed: {reply}");
                return reply["result"].take();
            }
        }
    }

    /// Returns the value of the JavaScript `expression`.
    pub fn evaluate_script(&mut self, expression: &str) -> Value {
        let parameters = json!({"expression": expression, "returnByValue": true});
        let mut reply = self.call_method("Runtime.evaluate", parameters);
        assert!(reply["exceptionDetails"].is_null(), "{expression} failed: {reply}");
        reply["result"]["value"].take()
    }

    /// Returns the text of the visible elements that match `selector`, one on each line.
    pub fn read_text(&mut self, selector: &str) -> String {
        let text = self.evaluate_script(&format!(
            "[...document.querySelectorAll({})].filter((it) => it.checkVisibility())
                .map((it) => it.innerText.replaceAll(/\\s+/g, ' ')).join('\\n')",
            json!(selector)
        ));
        text.as_str().unwrap().to_owned()
    }

    /// Returns the text of `selector` once it contains `expected_text`.
    #[track_caller]
    pub fn wait_for_text(&mut self, selector: &str, expected_text: &str) -> String {
        let mut text = String::new();
        let has_text = || {
            let previous_text = std::mem::replace(&mut text, self.read_text(selector));
            if text != previous_text {
                eprintln!("{selector}: {text}");
            }
            text.contains(expected_text)
        };
        wait_until(has_text, TIMEOUT);
        text
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // This closes the pipe, upon which Chromium exits.
        let _ = self.process.wait();
    }
}
