"""Shared by the tests of the search page."""

import json

MESSAGES = "#lines .message"


def insert_lines(cluster, lines, *flags, **environment):
    cluster.run_command("insert", *flags, stdin="\n".join(map(json.dumps, lines)).encode(), **environment)


def call_function(browser, module, name, *arguments):
    return browser.run_script("return import(arguments[0]).then((module) => module[arguments[1]](...arguments[2]))",
                              f"/ui/{module}.js", name, list(arguments))
