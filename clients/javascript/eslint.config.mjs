import typescript from "typescript-eslint";

export default [
  { ignores: ["build", "eslint.config.mjs"] },
  ...typescript.configs.recommendedTypeChecked,
  { languageOptions: { parserOptions: { projectService: true } } },
];
