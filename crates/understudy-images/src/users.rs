//! Resolves the `User` of an image in its own `/etc/passwd` and `/etc/group`.

use anyhow::{Context, Result};
use understudy_protocol::program::User;

/// Returns the lines of `text` with at least `FIELD_COUNT` fields.
fn iterate_rows<const FIELD_COUNT: usize>(text: &str) -> impl Iterator<Item = [&str; FIELD_COUNT]> {
    let lines = text.lines().map(str::trim).filter(|line| !line.starts_with('#'));
    lines.filter_map(|line| line.split(':').collect::<Vec<_>>().first_chunk().copied())
}

/// Returns the ids and the home directory for `specification`, which is `[USER][:GROUP]` with names or ids.
pub(crate) fn resolve_user(
    specification: &str,
    users: &str,
    groups: &str,
) -> Result<(User, String)> {
    let (user, group) = specification.split_once(':').unwrap_or((specification, ""));
    let user_id = if user.is_empty() { Some(0) } else { user.parse::<u32>().ok() };
    let account = iterate_rows(users).find_map(|[name, _, id, group_id, _, home]| {
        let (id, group_id) = (id.parse::<u32>().ok()?, group_id.parse::<u32>().ok()?);
        user_id.map_or(name == user, |it| it == id).then_some((name, id, group_id, home))
    });
    let (name, user_id, group_id, home) = (account.or(user_id.map(|id| ("", id, 0, ""))))
        .with_context(|| format!("its user {user:.100?} is not in its /etc/passwd"))?;
    let mut groups = iterate_rows(groups)
        .filter_map(|[name, _, id, members]| Some((name, id.parse::<u32>().ok()?, members)));
    let (group_id, supplementary_group_ids) = if group.is_empty() {
        let is_member = |members: &str| !name.is_empty() && members.split(',').any(|it| it == name);
        (group_id, groups.filter(|group| is_member(group.2)).map(|group| group.1).collect())
    } else {
        let id = group.parse().ok().or_else(|| Some(groups.find(|it| it.0 == group)?.1));
        (
            id.with_context(|| format!("its group {group:.100?} is not in its /etc/group"))?,
            Vec::new(),
        )
    };
    let home = if home.is_empty() { "/" } else { home };
    Ok((User { user_id, group_id, supplementary_group_ids }, home.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const USERS: &str =
        "root:x:0:0:root:/root:/bin/sh\n# a comment\nbroken\ngame:x:700:701::/srv:/bin/sh";
    const GROUPS: &str = "root:x:0:\ngame:x:701:\naudio:x:29:other,game\nvideo:x:44:gamer\n";

    #[test]
    fn resolves_each_form_of_the_image_specification() {
        for (specification, expected) in [
            ("", (0, 0, vec![], "/root")),
            ("game", (700, 701, vec![29], "/srv")),
            ("700", (700, 701, vec![29], "/srv")),
            ("game:video", (700, 44, vec![], "/srv")),
            ("700:5", (700, 5, vec![], "/srv")),
            ("65532", (65532, 0, vec![], "/")),
            (":audio", (0, 29, vec![], "/root")),
        ] {
            let (user, home) = resolve_user(specification, USERS, GROUPS).unwrap();
            let actual = (user.user_id, user.group_id, user.supplementary_group_ids, &*home);
            assert_eq!(actual, expected, "{specification}");
        }
        for (specification, expected) in [("absent", "/etc/passwd"), ("game:absent", "/etc/group")]
        {
            let error = resolve_user(specification, USERS, GROUPS).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
