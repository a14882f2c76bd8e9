import pytest

pytest.register_assert_rewrite("browser")


@pytest.fixture(scope="module")
def shared_browser():
    from browser import Browser
    with Browser() as instance:
        yield instance


@pytest.fixture
def browser(shared_browser):
    yield shared_browser
    shared_browser.check_activity()


@pytest.fixture
def open_search(cluster, browser):
    return lambda **parameters: browser.open_page(cluster.get_process("node-0")["url"], **parameters)
