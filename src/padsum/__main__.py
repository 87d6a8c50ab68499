from padsum.cli.main import main

main()
