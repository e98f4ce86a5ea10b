import css from "@eslint/css";
import js from "@eslint/js";
import globals from "globals";

export default [
  { files: ["**/*.js", "**/*.mjs"], ...js.configs.recommended },
  { files: ["**/*.css"], language: "css/css", ...css.configs.recommended },
  { files: ["**/*.css"], rules: { "css/use-baseline": ["error", { available: "newly" }] } },
  { files: ["**/status_page/*.js"], languageOptions: { globals: globals.browser } },
];
